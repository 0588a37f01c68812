about: >
  In a site like that of region.yaml, one host takes over half of its machine within a second.
duration: 58s
sample: 2s
metrics: [hitless_viewers]
mesh:
  machine:
    {cores: 1, speed: 35%, files: 560, tunnel: {packets: 5000, backlog: 15s}, mtu: 60000, links: 2.5%, egress: 20Mbit,
     slow: {relays: [r0-3], steal: 70%, onset: 41s..42s}}
  regions: {count: 1, relays: 8, inside: {rtt: 2ms}}
  public: true
  egress: 20Mbit
  relays: [a, b]
  links: [{between: [r0-0, a, r0-1, b, r0-0], rtt: 80ms, cost: 10}]
channels:
  - {name: aligned, count: 3, frames: 20, sources: &sources [{at: [a]}, {at: [b], cost: 100, skew: -200ms..200ms}]}
  - {name: staggered, count: 17, frames: 20, stagger: true, sources: *sources}
viewers:
  - {count: 4500, at: [r0], fallback: [r0], zipf: 0.8, hot: 40%, stock: 2%, quic: 36%, join: 1s..26s}
