# The lag that edges told of one life is not held against a later one that has caught up.
mesh:
  links:
    - {between: [r1, r0], cost: 2, rtt: 14ms}
    - {between: [r2, r1], rtt: 18ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r1], cost: 1, skew: 353ms, guessed: true, unstamped: true, jitter: 10ms}
      - {name: spare, at: [r0], cost: 1, skew: 493ms, guessed: true, unstamped: true}
viewers:
  - {at: [r2], join: 1.372s}
faults:
  - {do: renumber, sources: {name: main}, at: 10.947s, for: 821ms, offset: 5000000}
  - {do: stall, sources: {name: spare}, at: 10.947s, then: jump}
  - {do: lag, sources: {name: main}, at: 3.245s, for: 11.268s, by: 3.089s}
