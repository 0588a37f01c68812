about: >
  Viewers who know one address fill a site of five relays. One relay crashes, another pauses and a third drains,
  each just as a group ends, and the load evens out again. It needs eight idle cores.
duration: 100s
sample: 5s
metrics: [hitless_viewers, hitless_spare_sessions]
mesh:
  regions: {count: 2, relays: 5, inside: {rtt: 2ms}, between: {rtt: 80ms}}
  public: true
channels:
  - {name: tv, count: 20, sources: [{at: [r0-2]}, {at: [r0-3], cost: 100, skew: -200ms..200ms}]}
viewers:
  - {count: 4000, at: [r1-4], zipf: 0.8, hot: 40%, quic: 33%, join: 3s..15s}
faults:
  - {name: crash, do: kill, relays: [r1-4], at: 32s, position: 95%, for: 5s}
  - {name: pause, do: pause, relays: [r1-3], at: 52s, position: 95%, for: 5s}
  - {name: drain, do: drain, relays: [r1-2], at: 66s, for: 8s}
