# The earlier source dies while the edge is down. Only the survivor can say that it had a partner.
mesh:
  links:
    - {between: [r3, r0], rtt: 16ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r3], skew: 437ms}
      - {name: spare, at: [r0]}
viewers:
  - {at: [r3], join: 23.96s}
faults:
  - {do: kill, relays: [r3], at: 15.206s, for: 3.152s}
  - {do: kill, relays: [r0], at: 17.924s}
