about: >
  The reference deployment with a tenth of its viewers, across machines.
duration: 275s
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
  - {name: hottest source killed, do: kill, sources: {channels: [spread/0]}, at: 75s, position: 95%, for: 8s}
  - {name: host with 400 sources killed, do: kill, sources: {channels: [packed]}, at: 92s, for: 7s}
  - {name: 400 sources stall, do: stall, sources: {channels: [packed]}, at: 120s, for: 15s}
  - {name: sources flap, do: kill, sources: {channels: [spread], first: 40}, at: 142s, for: 500ms..900ms, every: 1s..5s, until: 160s, separately: true}
  - {name: ingress crashes, do: kill, relays: [r0-2], at: 170s, for: 7s}
  - {name: transit crashes, do: kill, relays: [r1-0], at: 185s, for: 7s}
  - {name: edge crashes, do: kill, relays: [r3-5], at: 200s, for: 7s}
  - {name: ingress pauses, do: pause, relays: [r0-2], at: 215s, for: 7s}
  - {name: transit pauses, do: pause, relays: [r2-1], at: 230s, for: 7s}
  - {name: edge pauses, do: pause, relays: [r4-5], at: 245s, for: 7s}
  - {name: edge drains, do: drain, relays: [r2-5], at: 260s, for: 7s}
