# A joiner waits for the only source, which comes back without its sound.
mesh:
  links:
    - {between: [r2, r1], rtt: 18ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 357ms}
viewers:
  - {at: [r2], join: 730ms}
  - {at: [r1], join: 12.012s}
faults:
  - {do: drop, sources: {name: main}, at: 7.951s, for: 8.758s}
  - {do: stall, sources: {name: main, track: audio}, at: 7.951s}
