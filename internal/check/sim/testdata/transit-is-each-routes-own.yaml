# A lagging standby must not teach the edge to wait longer for a slow link.
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms, jitter: 10ms}
    - {between: [r2, r1], cost: 5, rtt: 14ms, jitter: 10ms}
    - {between: [r3, r0], rtt: 8ms, jitter: 10ms}
    - {between: [r4, r0], rtt: 6ms, jitter: 10ms}
    - {between: [r5, r1], cost: 100, rtt: 14ms, jitter: 10ms}
    - {between: [r2, r4], rtt: 8ms, jitter: 10ms}
    - {between: [r3, r4], rtt: 12ms, jitter: 10ms}
    - {between: [r4, r1], cost: 2, rtt: 2ms, jitter: 10ms}
    - {between: [r5, r2], cost: 2, rtt: 10ms, jitter: 10ms}
    - {between: [r1, r3], cost: 5, rtt: 2ms, jitter: 10ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r3], cost: 1, guessed: true, batch: 2}
      - {name: spare, at: [r5], guessed: true, batch: 5, jitter: 10ms}
viewers:
  - {at: [r0], join: 2.171s}
faults:
  - {do: slow, links: [[r3, r0]], at: 11.74s, for: 20.777s, rate: 18.432kbit}
  - {do: lag, sources: {name: spare}, at: 11.74s, by: 2.077s}
  - {do: pause, relays: [r3], at: 11.913s, for: 12.651s}
