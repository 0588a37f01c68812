about: >
  The region's viewers with no fault, for bench/stalled-load, which stalls one machine of the load.
duration: 64s
sample: 15s
mesh:
  regions: {count: 1, relays: 4, inside: {rtt: 2ms}}
  public: true
  direct: true
  egress: 5Gbit
channels:
  - name: aligned
    count: 40
    sources: &sources [{at: [r0-0]}, {at: [r0-1], cost: 100, skew: -200ms..200ms}]
  - {name: staggered, count: 160, stagger: true, sources: *sources}
viewers:
  - {count: 25000, at: [r0], zipf: 0.8, hot: 40%, stock: 2%, quic: 36%, fallback: [r0], join: 4s..24s, change: 1m..10m}
