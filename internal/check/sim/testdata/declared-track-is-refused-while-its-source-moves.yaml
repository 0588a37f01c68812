# A new connection has yet to declare the track. That doesn't make its silence a rest.
mesh:
  links:
    - {between: [r1, r0], cost: 5, rtt: 30ms, jitter: 2ms}
    - {between: [r2, r0], cost: 1, rtt: 18ms, jitter: 2ms}
    - {between: [r1, r2], cost: 2, rtt: 22ms, jitter: 2ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r2], cost: 2, batch: 2}
viewers:
  - {at: [r2], join: 2.008s}
  - {at: [r0], join: 15.527s}
  - {at: [r1], join: 1.133s, leave: 3.799s}
faults:
  - {do: move, sources: {name: main}, at: 12.404s, for: 9.68s, to: r1}
  - {do: exit, sources: {name: main}, at: 12.764s, for: 2.844s}
  - {do: omit, sources: {name: main, track: audio}, at: 13.002s, for: 29.591s}
  - {do: move, sources: {name: main}, at: 15.656s, for: 3.823s, to: r2}
