# The only link carries 90% of the channel. Playback stops, and the two sources must not take turns.
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r2, r1], rtt: 24ms}
    - {between: [r3, r2], rtt: 12ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r0], jitter: 10ms}
      - {name: spare, at: [r0], skew: 224ms, batch: 5}
viewers:
  - {at: [r3], join: 986ms}
  - {at: [r0], join: 21.06s, leave: 48.318s}
  - {at: [r1], join: 21.738s}
faults:
  - {do: twin, relays: [r0], at: 10.589s, for: 987ms, to: r3}
  - {do: slow, links: [[r1, r0]], at: 13.18s, rate: 36.864kbit}
