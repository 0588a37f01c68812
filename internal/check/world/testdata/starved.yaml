about: >
  One relay of a busy site runs short of cores, which should harm only its own viewers. Each relay is an eighth of one
  of scenarios/scale/region.yaml, and uses over half of its core. Run it with -only: a fault takes five minutes.
duration: 160s
sample: 15s
metrics: [hitless_spare, hitless_viewers]
mesh:
  machine: {cores: 1, speed: 50%, files: 2560, packets: 12500, mtu: 60000, links: 12.5%, egress: 99Mbit}
  regions: {count: 1, relays: 6, inside: {rtt: 2ms}}
  public: true
  egress: 94Mbit
  relays: [a, b]
  links: [{between: [r0-0, a, r0-1, b, r0-0], rtt: 80ms, cost: 10}]
channels:
  - {name: aligned, count: 3, frames: 20, sources: &sources [{at: [a]}, {at: [b], cost: 100, skew: -200ms..200ms}]}
  - {name: staggered, count: 17, frames: 20, stagger: true, sources: *sources}
viewers:
  - {count: 18750, at: [r0], fallback: [r0], zipf: 0.8, hot: 40%, stock: 2%, quic: 36%, join: 1s..51s}
faults:
  - {name: brief, do: starve, relays: [r0-3], speed: 50%, at: 76s, for: 2s}
  - {name: edge, do: starve, relays: [r0-4], speed: 50%, at: 90s, for: 20s}
  - {name: gateway, do: starve, relays: [r0-0], speed: 50%, at: 125s, for: 20s}
