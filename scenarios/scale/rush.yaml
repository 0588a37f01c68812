about: >
  Eight dense relays lose two edges at once, and then a third, so each survivor gains a quarter within a second.
  It needs 22 machines. Those who were watching elsewhere must come to no harm.
duration: 84s
sample: 15s
clock_error: 50ms
over_capacity: true
mesh:
  regions: {count: 1, relays: 6, inside: {rtt: 2ms}}
  public: true
  egress: 750Mbit
  relays: [a, b]
  links:
    - {between: [a, r0-0], rtt: 2ms, cost: 10}
    - {between: [b, r0-1], rtt: 2ms, cost: 10}
channels:
  - name: spread
    count: 800
    stagger: true
    sources: [{at: [a]}, {at: [b], cost: 100, skew: -200ms..200ms}]
viewers:
  - count: 156000
    at: [r0]
    zipf: 0.8
    hot: 40%
    stock: 2%
    quic: 36%
    fallback: [r0]
    join: 4s..30s
    change: 1m..10m
faults:
  - {name: two edges crash, do: kill, relays: [r0-3, r0-4], at: 42s, for: 34s}
  - {name: edge pauses, do: pause, relays: [r0-5], at: 62s, for: 7s}
