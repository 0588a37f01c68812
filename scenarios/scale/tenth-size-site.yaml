about: >
  A site is cut off under a tenth of the reference load. Across machines, cut the
  relays of r4 off from the other relays, but not from viewers, at the time given.
duration: 120s
sample: 15s
clock_error: 50ms
mesh:
  regions: {count: 5, relays: 12, inside: {rtt: 2ms}, between: {rtt: 80ms}}
  public: true
channels:
  - name: spread
    count: 400
    stagger: true # the hot channel's burst is as much as the load's machines can take
    sources: [{}, {cost: 100, skew: -200ms..200ms}]
  - name: packed
    count: 400
    stagger: true
    sources: [{at: [r0-2]}, {at: [r1-2, r2-2], cost: 100, skew: -200ms..200ms}]
viewers:
  - count: 150000
    zipf: 0.8
    hot: 40%
    outside: 80%
    stock: 2%
    quic: 50%
    join: 5s..65s
    change: 1m..10m
faults:
  - {name: site cut off, do: isolate, relays: [r4], at: 80s, for: 20s, outside: true}
