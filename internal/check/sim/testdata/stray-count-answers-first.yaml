# The healthy source is far away, and its first report comes after the wait that a joiner usually allows.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
    - {between: [other, a], rtt: 20ms}
    - {between: [other, b], rtt: 20ms}
    - {between: [edge, b], rtt: 400ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [b], cost: 1, guessed: true}
viewers:
  - {at: [other], join: 1s}
  - {at: [edge], join: 40s, expect: spare}
faults:
  - {do: renumber, sources: {name: main}, at: 10.5s}
