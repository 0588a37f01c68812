about: >
  Sources fail while the only edge runs a fifth of the time. Each time that it wakes it must
  allow for its own silence, and still notice theirs.
duration: 30s
mesh:
  relays: [in-a, in-b, edge]
  links:
    - {between: [edge, in-a], rtt: 80ms}
    - {between: [edge, in-b], rtt: 80ms}
channels:
  - &p {name: stall, count: 10, stagger: true, sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: -500ms..500ms}]}
  - {<<: *p, name: kill}
  - {<<: *p, name: slow}
viewers:
  - {count: 60, at: [edge], stock: 50%}
faults:
  - {name: starve, at: 10s, do: starve, relays: [edge], speed: 20%, for: 14s}
  - {name: stall, at: 14s, do: stall, sources: {channels: [stall]}}
  - {name: kill, at: 14s, do: kill, sources: {channels: [kill]}}
  - {name: slow, at: 14s, do: slow, sources: {channels: [slow]}}
