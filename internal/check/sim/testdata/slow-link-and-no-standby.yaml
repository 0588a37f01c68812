# With the standby's track stalled, only the active source's own clock shows that its link is slow.
mesh:
  links:
    - {between: [edge, a], rtt: 10ms}
    - {between: [edge, b, a], rtt: 22ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [a], cost: 2, skew: 395ms, guessed: true}
      - {name: spare, at: [b], cost: 3, guessed: true}
viewers:
  - {at: [edge], join: 2.492s, expect: main}
faults:
  - {do: slow, links: [[edge, a]], at: 11.804s, for: 22.831s, rate: 46.08kbit}
  - {do: stall, sources: {name: spare, track: video}, at: 11.804s, then: jump}
