about: scenarios/scale/region.yaml at a fortieth of its size, on machines that are as much smaller.
duration: 316s
sample: 15s
metrics: [hitless_spare, hitless_viewers]
mesh:
  machine: {cores: 1, speed: 20%, steal: 40%, files: 560, packets: 2500, mtu: 60000, links: 2.5%, egress: 20Mbit}
  regions: {count: 1, relays: 12, inside: {rtt: 2ms}}
  public: true
  egress: 20Mbit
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
    count: 3
    frames: 20
    sources: &sources [{at: [a-0, a-1]}, {at: [b-0, b-1], cost: 100, skew: -200ms..200ms}]
  - {name: staggered, count: 17, frames: 20, stagger: true, sources: *sources}
viewers:
  - count: 7500
    at: [r0]
    zipf: 0.8
    hot: 40%
    stock: 2%
    quic: 36%
    fallback: [r0]
    join: 5s..55s
    change: 1m..10m
faults:
  - {name: every active source killed, do: kill, sources: {}, at: 64s, position: 95%, for: 7s}
  - {name: edge crashes, do: kill, relays: [r0-5], at: 80s, position: 95%, for: 7s}
  - {name: edge pauses, do: pause, relays: [r0-6], at: 124s, position: 95%, for: 7s}
  - {name: edge drains, do: drain, relays: [r0-7], at: 168s, position: 50%, for: 9s}
  - {name: gateway crashes, do: kill, relays: [r0-0], at: 212s, position: 20%, for: 7s}
  - {name: gateway pauses, do: pause, relays: [r0-1], at: 256s, position: 50%, for: 7s}
  - {name: gateway drains, do: drain, relays: [r0-1], at: 300s, position: 95%, for: 9s}
