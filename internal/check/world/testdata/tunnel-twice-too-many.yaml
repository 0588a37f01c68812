about: A site is offered twice what fits, on machines whose packets all pass one thread with a deep queue.
duration: 68s
sample: 15s
over_capacity: true
mesh:
  machine: {cores: 1, speed: 35%, steal: 40%, files: 560, tunnel: {packets: 5000, backlog: 15s}, mtu: 60000, links: 2.5%, egress: 25Mbit}
  regions: {count: 1, relays: 6, inside: {rtt: 2ms}}
  public: true
  egress: 20Mbit
  relays: [a, b]
  links: [{between: [r0-0, a, r0-1, b, r0-0], rtt: 80ms, cost: 10}]
channels:
  - {name: aligned, count: 3, frames: 20, sources: &sources [{at: [a]}, {at: [b], cost: 100, skew: -200ms..200ms}]}
  - {name: staggered, count: 17, frames: 20, stagger: true, sources: *sources}
viewers:
  - {count: 3750, at: [r0], fallback: [r0], zipf: 0.8, hot: 40%, stock: 2%, quic: 36%, join: 1s..30s}
  - {count: 4250, at: [r0], fallback: [r0], zipf: 0.8, hot: 40%, stock: 2%, quic: 36%, join: 40s..56s, leave: 58s}
