# The link drops the start of a group, and then recovers. The group is asked for again when its end is reported.
mesh:
  links:
    - {between: [r1, r0], rtt: 16ms}
    - {between: [r2, r0], rtt: 30ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 387ms, guessed: true, unstamped: true}
      - {name: spare, at: [r2], cost: 2, guessed: true}
viewers:
  - {at: [r1], join: 2.801s}
  - {at: [r0], join: 22.588s}
faults:
  - {do: slow, links: [[r2, r0]], at: 20.077s, for: 6.05s, rate: 1.024kbit}
  - {do: move, sources: {name: main}, at: 28.084s, for: 1.467s, to: r1}
