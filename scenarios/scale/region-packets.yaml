about: >
  An edge's crash in a region whose ports are short of packets, for ten cores.
  Run it as bench/packet-drill 5600 6 FILE OUT --egress 42Mbit.
duration: 76s
sample: 15s
mesh:
  regions: {count: 1, relays: 6, inside: {}}
  egress: 42Mbit
  relays: [a, b]
  links:
    - {between: [a, r0-0], cost: 10}
    - {between: [a, r0-1], cost: 10}
    - {between: [b, r0-0], cost: 10}
    - {between: [b, r0-1], cost: 10}
channels:
  - name: aligned
    count: 3
    sources: &sources [{at: [a]}, {at: [b], cost: 100, skew: -200ms..200ms}]
  - {name: staggered, count: 45, stagger: true, sources: *sources}
viewers:
  - count: 7200
    at: [r0]
    zipf: 1.2
    hot: 40%
    stock: 2%
    quic: 36%
    fallback: [r0]
    join: 2s..20s
    change: 1m..10m
faults:
  - {name: edge crashes, do: kill, relays: [r0-5], at: 24s, position: 95%, for: 7s}
  - {name: half the edges pause, do: pause, relays: [r0-3, r0-4, r0-5], at: 44s, position: 50%, for: 10s}
