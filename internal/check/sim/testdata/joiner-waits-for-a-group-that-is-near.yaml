# A joiner behind a long link has just missed a group of one count, and the next comes before the other count's could.
mesh:
  links:
    - {between: [r2, r1]}
    - {between: [r3, r1], rtt: 14ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r1], skew: 283ms, guessed: true}
      - {name: spare, at: [r1], url: true, jitter: 10ms}
viewers:
  - {at: [r3], join: 1.263s}
  - {at: [r2], join: 5.634s, budget: 3.5s}
faults:
  - {do: slow, sources: {name: spare}, at: 11.637s, for: 1.584s}
  - {do: isolate, relays: [r1, r2], at: 13.278s, for: 20.075s}
  - {do: renumber, sources: {name: main}, at: 14.786s, for: 16.468s}
  - {do: slow, links: [[r1, r2]], at: 14.786s, for: 24.407s, by: 327ms}
  - {do: kill, relays: [r2], at: 14.786s, for: 11.75s}
