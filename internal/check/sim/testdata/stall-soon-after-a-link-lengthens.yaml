# A link gains delay, and the source stalls 1.8 s later. The 3 s are the stall's.
mesh:
  links:
    - {between: [r1, r0], rtt: 38ms}
    - {between: [r2, r0], rtt: 16ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2]}
      - {name: spare, at: [r2]}
viewers:
  - {at: [r1], join: 295ms}
faults:
  - {do: slow, links: [[r0, r2]], at: 17.889s, for: 9.426s, by: 321ms}
  - {do: slow, links: [[r0, r2]], at: 24.017s, for: 8.079s, by: 244ms}
  - {do: stall, sources: {name: spare, track: video}, at: 25.818s, for: 1.72s}
