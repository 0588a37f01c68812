about: One site of four is cut off, on machines whose packets all pass one thread with a deep queue.
duration: 62s
sample: 15s
over_capacity: true
mesh:
  machine: {cores: 1, speed: 35%, steal: 40%, files: 560, tunnel: {packets: 5000, backlog: 15s}, mtu: 60000, links: 2.5%, egress: 25Mbit}
  regions: {count: 4, relays: 3, inside: {rtt: 2ms}, between: {rtt: 80ms}}
  public: true
  egress: 20Mbit
channels:
  - {name: aligned, count: 3, frames: 20, sources: &sources [{at: [r1-0]}, {at: [r2-0], cost: 100, skew: -200ms..200ms}]}
  - {name: staggered, count: 9, frames: 20, stagger: true, sources: *sources}
viewers:
  - {count: 5400, at: [all], fallback: [all], zipf: 0.8, hot: 40%, stock: 2%, quic: 36%, join: 1s..24s}
faults:
  - {name: site, do: isolate, relays: [r0], at: 44s, position: 50%, for: 10s}
