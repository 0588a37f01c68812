# Routing brings back a path that is slow. The path in use is not given up for it between two groups.
mesh:
  links:
    - {between: [r1, r0], cost: 1, rtt: 16ms, jitter: 2ms}
    - {between: [r2, r0], free: true, rtt: 18ms, jitter: 2ms}
    - {between: [r3, r0], cost: 1, rtt: 10ms, jitter: 2ms}
    - {between: [r4, r1], cost: 1, rtt: 10ms, jitter: 2ms}
    - {between: [r0, r4], cost: 5, rtt: 12ms, jitter: 2ms}
    - {between: [r3, r1], cost: 5, rtt: 12ms, jitter: 2ms}
    - {between: [r4, r2], cost: 1, rtt: 4ms, jitter: 2ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r0], cost: 1, batch: 20, jitter: 35ms}
viewers:
  - {at: [r4], join: 1.461s}
  - {at: [r3], join: 47.628s}
faults:
  - {do: pause, relays: [r2], at: 14.615s, for: 3.017s}
  - {do: slow, links: [[r4, r1]], at: 16.005s, for: 27.583s, rate: 10.24kbit}
  - {do: slow, links: [[r2, r0]], at: 13.803s, for: 9.365s, rate: 18.432kbit}
  - {do: stall, sources: {name: main}, at: 44.092s, for: 7.832s, then: jump}
