# A source with no timestamps connects again to a starved relay, whose pauses make two groups in a row come 40 ms late.
# That does not contradict its declared period.
mesh:
  links:
    - {between: [r1, r0], rtt: 24ms}
    - {between: [r2, r1], rtt: 2ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r1], skew: 341ms, url: true}
      - {name: spare, at: [r0], url: true, unstamped: true, batch: 10, jitter: 10ms}
viewers:
  - {at: [r0], join: 571ms}
faults:
  - {do: pause, relays: [r1], at: 12.527s, for: 6.282s}
  - {do: starve, relays: [r0], at: 12.641s, for: 22.103s, speed: 13%}
  - {do: kill, sources: {name: spare}, at: 14.229s, for: 2.316s}
