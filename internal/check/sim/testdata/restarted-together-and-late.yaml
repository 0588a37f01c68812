# Sources that restart together share a count, and one that then falls behind is late.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
    - {between: [edge, b], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [b], cost: 1, skew: 200ms, guessed: true, unstamped: true}
viewers:
  - {at: [edge], join: 1s, expect: main renumbered main unavailable skip spare}
faults:
  - {do: renumber, sources: {name: main}, at: 10.5s}
  - {do: renumber, sources: {name: spare}, at: 10.5s}
  - {do: lag, sources: {name: spare}, at: 30s, by: 6s}
  - {do: kill, sources: {name: main}, at: 38s}
