# Both sources are seen to have nothing to say on one track. The loss of one then changes nothing.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
    - {between: [edge, b], rtt: 20ms}
channels:
  - path: news/one
    tracks: [commentary, video]
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [b], cost: 1, guessed: true}
viewers:
  - {at: [edge], join: 1s, expect: main skip spare}
faults:
  - {do: stall, sources: {name: main, track: commentary}, at: 10.5s, for: 25s, then: jump}
  - {do: stall, sources: {name: spare, track: commentary}, at: 10.5s, for: 25s, then: jump}
  - {do: kill, sources: {name: main}, at: 20.5s}
