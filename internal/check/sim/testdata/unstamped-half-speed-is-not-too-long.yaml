# By arrival times its groups last 4 s, which would be too long for the budget.
mesh:
  links:
    - {between: [a, b], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true, unstamped: true}
viewers:
  - {at: [b], join: 16s, budget: 3.5s, expect: unavailable main}
faults:
  - {do: slow, sources: {name: main}, at: 4s, for: 30s}
