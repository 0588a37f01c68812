# A standby with other numbers disturbs nobody, until it is all there is.
mesh:
  links:
    - {between: [edge, left, a], rtt: 20ms}
    - {between: [edge, right, b], rtt: 20ms}
    - {between: [left, right], rtt: 20ms}
    - {between: [a, b], cost: 5, rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [b], cost: 1, skew: 200ms, guessed: true}
viewers:
  - {at: [edge], join: 1s, expect: main renumbered spare}
faults:
  - {do: renumber, sources: {name: spare}, at: 8s}
  - {do: kill, sources: {name: main}, at: 20.5s}
