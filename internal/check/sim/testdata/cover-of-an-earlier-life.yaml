# The only whole group is of an earlier connection, and its first frame covers 1 s.
mesh:
  links:
    - {between: [r1, r0], rtt: 34ms}
    - {between: [r2, r0], rtt: 38ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r0], skew: 207ms}
      - {name: spare, at: [r1]}
viewers:
  - {at: [r2], join: 14.023s, budget: 3.5s}
faults:
  - {do: exit, sources: {name: spare}, at: 12.832s}
  - {do: exit, sources: {name: main}, at: 13.371s, for: 50ms}
  - {do: exit, sources: {name: main}, at: 14.831s}
