about: >
  region.yaml at a fiftieth of its size, on 10 cores. Narrow ports make each burst last as
  long as it does there, about 0.8 s.
over_capacity: true # at this scale a gateway's feeds take much of its port, and it refuses a few stock viewers
duration: 80s
sample: 15s
mesh:
  regions: {count: 1, relays: 12, inside: {rtt: 2ms}}
  public: true
  port: 19Mbit
  relays: [a-0, a-1, b-0, b-1]
  links:
    - {between: [a-1, a-0], rtt: 2ms}
    - {between: [b-1, b-0], rtt: 2ms}
    - {between: [a-0, r0-0], rtt: 80ms, cost: 10}
    - {between: [a-1, r0-1], rtt: 80ms, cost: 10}
    - {between: [b-0, r0-0], rtt: 80ms, cost: 10}
    - {between: [b-1, r0-1], rtt: 80ms, cost: 10}
channels:
  - name: aligned
    count: 6
    sources: &sources [{at: [a-0, a-1]}, {at: [b-0, b-1], cost: 100, skew: -200ms..200ms}]
  - {name: staggered, count: 60, stagger: true, sources: *sources}
viewers:
  - count: 6000
    at: [r0]
    zipf: 0.8
    hot: 40%
    stock: 2%
    quic: 36%
    fallback: [r0]
    join: 5s..30s
    spare: false # as at full density
    change: 1m..10m
faults:
  - {name: edge crashes, do: kill, relays: [r0-5], at: 36s, position: 95%, for: 7s}
  - {name: edge pauses, do: pause, relays: [r0-6], at: 66s, position: 95%, for: 7s}
