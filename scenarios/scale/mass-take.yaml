about: >
  An operator takes one of 800 watched channels, then all of them at once, and
  later ends those takes.
duration: 60s
mesh:
  links:
    - {between: [in1, edge1, in2, edge2, in1], rtt: 40ms}
channels:
  - {name: tv, count: 800, frames: 10, stagger: true, sources: [{at: [in1]}, {at: [in2], cost: 5, skew: 200ms}]}
viewers:
  - {count: 800, at: [edge1], join: 2s..8s}
  - {count: 800, at: [edge2], join: 2s..8s}
faults:
  - {name: one take, do: take, sources: {role: standby, first: 1}, to: edge1, at: 20s}
  - {name: 800 takes, do: take, sources: {role: standby}, to: edge2, at: 28s, for: 14s}
