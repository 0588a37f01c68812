# Both sources are behind a link that carries half of the channel.
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms}
    - {between: [r4, r0], rtt: 6ms}
    - {between: [r6, r0], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r6], skew: 323ms}
      - {name: spare, at: [r4]}
viewers:
  - {at: [r1], join: 9.686s, budget: 10s}
  - {at: [r4], join: 41.272s}
faults:
  - {do: slow, links: [[r1, r0]], at: 12.647s, rate: 25.6kbit}
