# A source that has connected again has not finished, though it sends nothing.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
viewers:
  - {at: [edge], join: 1s, expect: main ended unavailable}
faults:
  - {do: exit, sources: {name: main}, at: 10.5s, for: 3s}
  - {do: stall, sources: {name: main, track: video}, at: 13s, then: jump}
