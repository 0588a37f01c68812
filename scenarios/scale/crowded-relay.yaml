about: >
  A relay with 15,000 viewers crashes, and another is paused.
duration: 70s
sample: 10s
mesh:
  regions: {count: 5, relays: 12, inside: {rtt: 2ms}, between: {rtt: 80ms}}
channels:
  - name: spread
    count: 400
    sources: [{}, {cost: 100, skew: -200ms..200ms}]
  - name: packed
    count: 400
    stagger: true
    sources: [{at: [r0-2]}, {at: [r1-2, r2-2], cost: 100, skew: -200ms..200ms}]
viewers:
  - {count: 15000, at: [r3-5], fallback: [r3], zipf: 0.8, hot: 40%, quic: 20%, join: 3s..20s}
  - {count: 15000, at: [r4-5], fallback: [r4], zipf: 0.8, hot: 40%, quic: 20%, join: 3s..20s}
  - {count: 3000, zipf: 0.8, hot: 40%, join: 3s..20s}
faults:
  - {name: crowded relay crashes, do: kill, relays: [r3-5], at: 30s}
  - {name: crowded relay pauses, do: pause, relays: [r4-5], at: 50s, for: 10s}
