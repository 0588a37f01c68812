# All but one batch of the first group came at once, which leaves nothing to measure by.
mesh:
  links:
    - {between: [r1, r0], free: true, rtt: 18ms}
    - {between: [r2, r1], cost: 100, rtt: 12ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r1], cost: 2, guessed: true, unstamped: true}
      - {name: spare, at: [r0], guessed: true, unstamped: true, batch: 10}
viewers:
  - {at: [r2], join: 1.854s}
  - {at: [r1], join: 4.023s}
