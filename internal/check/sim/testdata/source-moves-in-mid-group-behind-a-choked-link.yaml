# An edge has only the first, rough date of a source that has moved. It must not tell the new ingress that the source lags.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r1], rtt: 30ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    listed: true
    sources:
      - {name: main, at: [r1], skew: 21ms, guessed: true}
viewers:
  - {at: [r0], join: 2.939s}
  - {at: [r2], join: 26.119s}
faults:
  - {do: move, sources: {name: main}, at: 15.91s, for: 27.202s, to: r2}
  - {do: slow, links: [[r1, r0]], at: 15.598s, for: 25.101s, rate: 1.024kbit}
  - {do: move, sources: {name: main}, at: 13.854s, to: r0}
