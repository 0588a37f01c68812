# The catalog was sent once, long before these viewers came, by a source that has since died.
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
  - {at: [left], join: 1s, leave: 6s}
  - {at: [right], join: 20s}
  - {at: [edge], join: 40s, expect: spare}
faults:
  - {do: kill, sources: {name: main}, at: 25s}
