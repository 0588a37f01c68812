# A source counts from 0 for a moment. That says nothing of another's count from 0.
mesh:
  links:
    - {between: [r3, r1], rtt: 8ms}
    - {between: [r4, r1], cost: 2, rtt: 2ms}
    - {between: [r7, r6], rtt: 2ms}
    - {between: [r6, r1], rtt: 8ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r7], skew: 104ms, guessed: true, unstamped: true, batch: 2, jitter: 10ms}
      - {name: spare, at: [r4], cost: 1, skew: 174ms, guessed: true, jitter: 10ms}
viewers:
  - {at: [r3], join: 2.572s}
  - {at: [r1], join: 10.309s}
faults:
  - {do: renumber, sources: {name: spare}, at: 10.14s, for: 1.076s}
  - {do: renumber, sources: {name: main}, at: 10.14s}
  - {do: isolate, relays: [r1], at: 10.583s, for: 8.664s}
