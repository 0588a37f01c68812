about: >
  Two thirds of region.yaml, at the same density: an edge crashes, another pauses, and then half of them pause for 10 s.
  The rest cannot take those viewers, so promises are breached. Read how soon they play again, and whether the others stop.
duration: 142s
sample: 15s
clock_error: 50ms
metrics: [hitless_spare, hitless_viewers]
mesh:
  regions: {count: 1, relays: 8, inside: {rtt: 2ms}}
  public: true
  egress: 750Mbit # what bench/burst gets through one of the test machines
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
    count: 40
    sources: &sources [{at: [a-0, a-1]}, {at: [b-0, b-1], cost: 100, skew: -200ms..200ms}]
  - {name: staggered, count: 760, stagger: true, sources: *sources}
viewers:
  - count: 200000
    at: [r0]
    zipf: 0.8
    hot: 40%
    stock: 2%
    quic: 36% # which leaves a relay open files for its dead neighbour's viewers
    fallback: [r0]
    join: 4s..48s
    change: 1m..10m
faults:
  - {name: edge crashes, do: kill, relays: [r0-5], at: 54s, position: 95%, for: 7s}
  - {name: edge pauses, do: pause, relays: [r0-6], at: 78s, position: 95%, for: 7s}
  - {name: half the edges pause, do: pause, relays: [r0-4, r0-5, r0-6, r0-7], at: 102s, position: 50%, for: 10s}
