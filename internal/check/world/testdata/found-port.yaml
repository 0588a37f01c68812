about: A relay that has had to find its port takes a dead neighbour's viewers, who have no spares.
duration: 40s
over_capacity: true
mesh:
  relays: [in, a, b]
  links: [{between: [a, in]}, {between: [b, in]}]
  port: 40Mbit
channels: [{name: tv, count: 4, stagger: true, sources: [{at: [in]}]}]
viewers:
  - {count: 700, at: [a], fallback: [b], hot: 40%, join: 2s..14s}
  - {count: 400, at: [b], fallback: [a], hot: 40%, join: 2s..14s}
faults: [{do: kill, relays: [b], at: 28s, position: 95%}]
