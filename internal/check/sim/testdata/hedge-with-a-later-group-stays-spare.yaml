# A source returns with the group after the one that is about to cross the link.
mesh:
  links:
    - {between: [r1, r0], rtt: 14ms}
    - {between: [r3, r1], rtt: 2ms}
    - {between: [r4, r3], rtt: 14ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r1], skew: 443ms, batch: 20}
      - {name: spare, at: [r0]}
viewers:
  - {at: [r4], join: 181ms}
faults:
  - {do: lag, sources: {name: spare}, at: 13.734s, for: 29.704s, then: jump, by: 3.566s}
  - {do: slow, links: [[r4, r3]], at: 5.656s, rate: 46.548kbit}
