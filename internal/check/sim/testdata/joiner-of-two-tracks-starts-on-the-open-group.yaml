# Starting on the newest whole group would keep both tracks behind until one skipped.
mesh:
  links:
    - {between: [r1, r0], rtt: 14ms}
    - {between: [r2, r0], rtt: 24ms, jitter: 10ms}
    - {between: [r3, r2], rtt: 14ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r1]}
viewers:
  - {at: [r3], join: 2.951s}
faults:
  - {do: slow, links: [[r3, r2]], at: 1.81s, rate: 57.461kbit}
