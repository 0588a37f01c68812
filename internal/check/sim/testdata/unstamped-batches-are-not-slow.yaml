# Its groups are dated from before their first batch. That does not make its frames slow.
mesh:
  links:
    - {between: [r1, r0], cost: 2, rtt: 6ms}
    - {between: [r2, r1]}
    - {between: [r0, r2], rtt: 14ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r1], guessed: true}
      - {name: spare, at: [r0], skew: 109ms, guessed: true, unstamped: true, batch: 10}
viewers:
  - {at: [r0], join: 812ms}
  - {at: [r2], join: 11.877s}
faults:
  - {do: drop, sources: {name: spare}, at: 11.821s, for: 2.262s}
