about: >
  region-small.yaml at three eighths of the size: six relays with as many viewers a core, each on one core.
  Run it as PINNED="$(echo r0-{0..5})" bench/pinned-drill 1 FILE.
duration: 170s
sample: 15s
mesh:
  regions: {count: 1, relays: 6, inside: {rtt: 2ms}}
  public: true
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
    count: 20
    sources: &sources [{at: [a-0, a-1]}, {at: [b-0, b-1], cost: 100, skew: -200ms..200ms}]
  - {name: staggered, count: 80, stagger: true, sources: *sources}
viewers:
  - count: 18750
    at: [r0]
    zipf: 0.8
    hot: 40%
    stock: 2%
    quic: 36%
    fallback: [r0]
    join: 5s..30s
    change: 1m..10m
faults:
  - {name: every active source killed, do: kill, sources: {}, at: 38s, position: 95%, for: 7s}
  - {name: edge crashes, do: kill, relays: [r0-3], at: 54s, position: 95%, for: 7s}
  - {name: edge pauses, do: pause, relays: [r0-4], at: 70s, position: 95%, for: 7s}
  - {name: edge drains, do: drain, relays: [r0-5], at: 86s, position: 50%, for: 9s}
  - {name: gateway crashes, do: kill, relays: [r0-0], at: 104s, position: 20%, for: 7s}
  - {name: gateway pauses, do: pause, relays: [r0-1], at: 128s, position: 50%, for: 7s}
  - {name: gateway drains, do: drain, relays: [r0-1], at: 154s, position: 95%, for: 9s}
