# Main resumes with a cover that is short for a moment. Then a second path to the spare is opened.
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r3, r1], rtt: 16ms}
    - {between: [r4, r0], rtt: 6ms}
    - {between: [r5, r4], rtt: 2ms}
    - {between: [r4, r3], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 1s
    frames: 1
    keyframe: 1
    sources:
      - {name: main, at: [r5], skew: 369ms, guessed: true}
      - {name: spare, at: [r5], url: true}
viewers:
  - {at: [r1], join: 2.638s}
faults:
  - {do: omit, sources: {name: main, track: video}, at: 11.19s, for: 9.122s}
  - {do: exit, sources: {name: spare}, at: 14.263s, for: 5.966s}
