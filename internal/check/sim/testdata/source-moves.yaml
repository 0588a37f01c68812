# A lone source that reconnects elsewhere sends its open group again.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
    - {between: [edge, b], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
viewers:
  - {at: [edge], join: 1s, expect: main}
faults:
  - {do: move, sources: {name: main}, at: 10.5s, to: b}
