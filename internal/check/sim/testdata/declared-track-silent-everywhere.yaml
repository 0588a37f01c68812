# A track with a declared period never rests, so its silence is signalled although the sound flows.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
    - {between: [edge, b], rtt: 20ms}
channels:
  - path: news/one
    tracks: [video, audio]
    frames: 20
    sources:
      - {name: main, at: [a]}
      - {name: spare, at: [b], cost: 1, url: true}
viewers:
  - {at: [edge], join: 1s, expect: main unavailable skip main}
faults:
  - {do: stall, sources: {name: main, track: video}, at: 10s, for: 15s, then: jump}
  - {do: stall, sources: {name: spare, track: video}, at: 10s, for: 15s, then: jump}
