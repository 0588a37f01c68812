# The earlier source's first group was dated by its arrival, which shows no lead yet.
mesh:
  links:
    - {between: [r3, r0], free: true, rtt: 4ms}
    - {between: [r4, r0], rtt: 10ms}
    - {between: [r5, r3], cost: 2, rtt: 14ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [r5], cost: 1, skew: 210ms, guessed: true, unstamped: true}
      - {name: spare, at: [r0], cost: 2, skew: 413ms, guessed: true, jitter: 10ms}
viewers:
  - {at: [r0], join: 2.323s}
  - {at: [r4], join: 5.732s, budget: 3.5s}
