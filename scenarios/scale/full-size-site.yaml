about: >
  A site is cut off under the reference load. Cut the relays of r4 off from the
  other relays, but not from viewers, at the time given.
duration: 145s
sample: 15s
clock_error: 50ms
mesh:
  regions: {count: 5, relays: 12, inside: {rtt: 2ms}, between: {rtt: 80ms}}
  public: true
  egress: 750Mbit # what bench/burst gets through one of the test machines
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
  - count: 1500000
    zipf: 0.8
    hot: 40%
    outside: 80%
    stock: 2%
    quic: 36% # which leaves a relay open files for its dead neighbours' viewers
    fallback: [all] # as with the library's default, a list of every relay in random order
    join: 5s..90s
    change: 1m..10m
faults:
  - {name: site cut off, do: isolate, relays: [r4], at: 105s, for: 20s, outside: true}
