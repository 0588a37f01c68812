# The earlier source's video is muted as the later falls behind, by just too much for the budget.
# An edge that is neither's ingress holds the skew against the laggard for the whole 20 s.
mesh:
  links:
    - {between: [a, b, edge], rtt: 8ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], cost: 2, skew: 494ms, guessed: true, jitter: 35ms}
      - {name: spare, at: [b], cost: 1, guessed: true, batch: 5, jitter: 35ms}
viewers:
  - {at: [edge], join: 2.596s}
faults:
  - {do: stall, sources: {name: spare, track: video}, at: 10.329s, for: 22.867s, then: jump}
  - {do: lag, sources: {name: main}, at: 10.329s, by: 1.668s}
