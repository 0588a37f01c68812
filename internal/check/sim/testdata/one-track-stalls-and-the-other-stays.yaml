# Only the sound fails, so the picture has no reason to move, either way.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
    - {between: [edge, b], rtt: 20ms}
channels:
  - path: news/one
    tracks: [video, audio]
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [b], cost: 1, guessed: true}
viewers:
  - {at: [edge], join: 1s, expect: main}
faults:
  - {do: stall, sources: {name: main, track: audio}, at: 10.5s, for: 5s, then: jump}
