# A stall inside the first group of a source without timestamps is not its length.
mesh:
  links:
    - {between: [r2, r1], cost: 5, rtt: 36ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: spare, at: [r1], guessed: true, unstamped: true, batch: 5}
viewers:
  - {at: [r2], join: 24.475s}
faults:
  - {do: lag, sources: {name: spare}, at: 25.223s, by: 1.179s}
