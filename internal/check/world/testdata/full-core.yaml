about: >
  An edge's one core is filled by viewers of many channels, whose links take a third of its work. Then every active source stalls at a group's end.
duration: 22s
over_capacity: true
mesh:
  machine: {cores: 1, speed: 70%, mtu: 60000, egress: 30Gbit}
  public: true
  relays: [a0, a1, b0, b1, edge]
  links: [{between: [a0, edge, b0], rtt: 80ms}, {between: [a1, edge, b1], rtt: 80ms}]
channels:
  - {name: tv, count: 60, bitrate: 3Mbit, frames: 60, sources: [{at: [a0]}, {at: [b0], cost: 100, skew: -100ms..100ms}]}
  - {name: more, count: 60, bitrate: 3Mbit, frames: 60, sources: [{at: [a1]}, {at: [b1], cost: 100, skew: -100ms..100ms}]}
viewers:
  - {count: 850, at: [edge], fallback: [edge], spare: false, zipf: 0.8, join: 1s..8s}
faults:
  - {do: stall, sources: {role: active}, at: 14s, position: 97%}
