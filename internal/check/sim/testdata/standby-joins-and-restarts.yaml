# A standby that joins, restarts or leaves costs viewers nothing.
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
  - {at: [edge], join: 1s, expect: main}
faults:
  - {do: kill, sources: {name: spare}, for: 9s}
  - {do: kill, sources: {name: spare}, at: 14.3s, for: 500ms}
  - {do: kill, relays: [b], at: 19.9s, for: 2s}
  - {do: exit, sources: {name: spare}, at: 27s}
