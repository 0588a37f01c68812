# The standby's path breaks while its copy of a truncated group is awaited. Another
# path brings it in time.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
    - {between: [edge, t, b], rtt: 20ms}
    - {between: [a, b], cost: 5, rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [b], cost: 2, skew: 350ms, guessed: true}
viewers:
  - {at: [edge], join: 2.5s}
faults:
  - {do: truncate, sources: {name: main}, at: 15.7s, finish: true}
  - {do: kill, relays: [t], at: 16s}
