# The joiner's count is behind a link that brings not one frame. It takes the other count in time.
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r0], guessed: true}
      - {name: spare, at: [r1], guessed: true}
viewers:
  - {at: [r1], join: 2.049s}
  - {at: [r0], join: 22.128s}
faults:
  - {do: slow, links: [[r1, r0]], at: 10.777s, for: 15.17s, rate: 1.024kbit}
  - {do: renumber, sources: {name: spare}, at: 11.135s}
