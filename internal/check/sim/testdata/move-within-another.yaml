# One move ends within another, and the source goes home.
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms}
    - {between: [r3, r2], rtt: 20ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r3]}
viewers:
  - {at: [r3], join: 715ms}
faults:
  - {do: move, sources: {name: main}, at: 15.532s, for: 17.845s, to: r3}
  - {do: move, sources: {name: main}, at: 16.512s, for: 10.455s, to: r1}

