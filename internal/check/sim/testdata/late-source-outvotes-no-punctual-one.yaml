# A source came back late while the other was away, and became the live edge. It does not outvote the other when that returns on time.
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms}
    - {between: [r2, r1], rtt: 12ms}
    - {between: [r3, r2], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r3], skew: 447ms, guessed: true}
      - {name: spare, at: [r0], url: true}
viewers:
  - {at: [r3], join: 1.21s}
faults:
  - {do: renumber, sources: {name: main}, at: 12.359s, for: 3.148s}
  - {do: lag, sources: {name: main}, at: 15.578s, by: 7.892s}
  - {do: omit, sources: {name: spare, track: video}, at: 15.766s, for: 28.666s}
