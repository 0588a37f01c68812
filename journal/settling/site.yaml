about: >
  A site like that of the region loses one edge to a crash, and another to a drain.
duration: 124s
sample: 10s
metrics: [hitless_spare, hitless_viewers]
mesh:
  machine:
    {cores: 1, speed: 35%, files: 560, tunnel: {packets: 8000, backlog: 15s}, mtu: 60000, links: 2.5%, egress: 22Mbit}
  regions: {count: 1, relays: 12, inside: {rtt: 2ms}}
  public: true
  egress: 22Mbit
  relays: [a, b]
  links: [{between: [r0-0, a, r0-1, b, r0-0], rtt: 80ms, cost: 10}]
channels:
  - {name: aligned, count: 3, frames: 20, sources: &sources [{at: [a]}, {at: [b], cost: 100, skew: -200ms..200ms}]}
  - {name: staggered, count: 17, frames: 20, stagger: true, sources: *sources}
viewers:
  - {count: 7200, at: [r0], fallback: [r0], zipf: 0.8, hot: 40%, stock: 2%, quic: 36%, join: 1s..26s, change: 1m..10m}
faults:
  - {name: edge crashes, do: kill, relays: [r0-5], at: 44s, position: 95%, for: 7s}
  - {name: edge drains, do: drain, relays: [r0-7], at: 84s, position: 50%, for: 9s}
