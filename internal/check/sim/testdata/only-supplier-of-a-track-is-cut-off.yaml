# Video has stalled on main, and the relay of the source that supplies it loses power.
# Though sound flows, that is no rest.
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
  - {at: [edge], join: 1s, expect: main spare unavailable skip spare main}
faults:
  - {do: stall, sources: {name: main, track: video}, at: 10.5s, for: 40s, then: jump}
  - {do: power-off, relays: [b], at: 14.5s, for: 20s}
