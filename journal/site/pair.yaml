about: >
  Two edges of 25,000 viewers. A tenth of one's viewers move to the other and back, which is one neighbour's share in a site of twelve.
duration: 78s
sample: 10s
clock_error: 50ms
metrics: [hitless_spare_sessions, hitless_viewers]
mesh:
  public: true
  egress: 750Mbit
  relays: [e0, e1, g0, g1]
  links:
    - {between: [g1, g0]}
    - {between: [e0, g0]}
    - {between: [e0, g1]}
    - {between: [e1, g0]}
    - {between: [e1, g1]}
channels:
  - name: aligned
    count: 40
    sources: &sources [{at: [g0]}, {at: [g1], cost: 100, skew: -200ms..200ms}]
  - {name: staggered, count: 760, stagger: true, sources: *sources}
viewers:
  - {count: 2375, at: [e1], fallback: [e0], zipf: 0.8, hot: 40%, quic: 36%, join: 3s..30s}
  - {count: 21375, at: [e1], zipf: 0.8, hot: 40%, quic: 36%, join: 3s..30s}
  - {count: 23750, at: [e0], zipf: 0.8, hot: 40%, quic: 36%, join: 3s..30s}
faults:
  - {name: pause, do: pause, relays: [e1], at: 48s, position: 95%, for: 2s}
  - {name: crash, do: kill, relays: [e0], at: 70s, position: 95%}
