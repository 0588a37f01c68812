# The standby's old groups are within the budget, but the joiner starts with the source that keeps time.
mesh:
  links:
    - {between: [r2, r1], cost: 100, rtt: 2ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [r2], skew: 426ms, guessed: true, unstamped: true}
      - {name: spare, at: [r1], guessed: true}
viewers:
  - {at: [r2], join: 24.233s, budget: 10s}
faults:
  - {do: slow, sources: {name: spare}, at: 14.409s}
