about: >
  One core's share of the full-size run's viewers with no fault, for bench/stalled-load, which stalls their process.
duration: 64s
sample: 15s
mesh:
  regions: {count: 1, relays: 3, inside: {rtt: 2ms}}
  public: true
  direct: true
  egress: 5Gbit
channels:
  - {name: staggered, count: 30, stagger: true, sources: [{at: [r0-0]}, {at: [r0-1], cost: 100, skew: -200ms..200ms}]}
viewers:
  - {count: 1340, at: [r0], zipf: 0.8, hot: 40%, stock: 2%, quic: 36%, fallback: [r0], join: 1s..16s, change: 1m..10m}
