# The standby has no steady period yet, but is seven groups ahead.
mesh:
  links:
    - {between: [r3, r1], cost: 5, rtt: 6ms}
    - {between: [r4, r3], rtt: 6ms}
    - {between: [r5, r3], rtt: 2ms}
    - {between: [r2, r4], cost: 100, rtt: 4ms}
    - {between: [r4, r1], rtt: 16ms}
    - {between: [r0, r3], cost: 100, rtt: 12ms}
channels:
  - path: news/one
    group: 1s
    frames: 10
    sources:
      - {name: main, at: [r4], skew: 494ms, guessed: true}
      - {name: spare, at: [r1], cost: 2, skew: 64ms, guessed: true, unstamped: true, jitter: 35ms}
viewers:
  - {at: [r1], join: 25.625s, leave: 41.715s}
faults:
  - {do: kill, relays: [r0], at: 11.253s}
  - {do: slow, sources: {name: main}, at: 11.538s, for: 16.383s}
