about: Half the relays of a site like that of region.yaml pause for 10 s.
duration: 100s
sample: 15s
over_capacity: true
mesh:
  machine: {cores: 1, steal: 40%, packets: 12500, mtu: 60000, links: 12.5%, egress: 20Mbit}
  regions: {count: 1, relays: 6, inside: {rtt: 2ms}}
  public: true
  port: 20Mbit
  relays: [a, b]
  links: [{between: [r0-0, a, r0-1, b, r0-0], rtt: 80ms, cost: 10}]
channels:
  - {name: aligned, count: 3, frames: 20, sources: &sources [{at: [a]}, {at: [b], cost: 100, skew: -200ms..200ms}]}
  - {name: staggered, count: 17, frames: 20, stagger: true, sources: *sources}
viewers:
  - {count: 3750, at: [r0], fallback: [r0], zipf: 0.8, hot: 40%, stock: 2%, quic: 36%, join: 1s..45s}
faults:
  - {name: half pause, do: pause, relays: [r0-1, r0-3, r0-5], at: 58s, for: 10s}
