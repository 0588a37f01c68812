# The standby's group is cut before its first frame, and so comes whole, before the relay loses power.
mesh:
  links:
    - {between: [r0, r2], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r0]}
      - {name: spare, at: [r0], skew: 360ms}
viewers:
  - {at: [r2], join: 2.377s}
faults:
  - {do: truncate, sources: {name: spare}, at: 12.36s, finish: true}
  - {do: truncate, sources: {name: main}, at: 12.134s}
  - {do: power-off, relays: [r0], at: 15.266s, for: 6.889s}
