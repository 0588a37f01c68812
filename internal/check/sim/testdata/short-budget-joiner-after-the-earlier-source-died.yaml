# A budget of a group and a second is enough to allow in full for a source that was never seen.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
    - {between: [edge, b], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [b], cost: 1, skew: 500ms, guessed: true}
viewers:
  - {at: [edge], join: 13.1s, budget: 3s}
faults:
  - {do: kill, sources: {name: main}, at: 10s}
