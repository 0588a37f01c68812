# A link with room left out a joiner's old group. The standby is still asked when the source stalls.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms, jitter: 10ms}
    - {between: [r2, r0], rtt: 14ms, jitter: 10ms}
    - {between: [r3, r2], rtt: 14ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r0]}
      - {name: spare, at: [r2]}
viewers:
  - {at: [r1], join: 2.698s}
faults:
  - {do: stall, sources: {name: spare}, at: 11.128s, for: 20.344s}
  - {do: slow, links: [[r1, r0]], at: 742ms, rate: 26.726kbit}
