# The source in use is over a second behind, and the other's best path is too slow. That is no skew to wait out.
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms}
    - {between: [r2, r1]}
    - {between: [r4, r2], rtt: 8ms}
    - {between: [r7, r0], cost: 5, rtt: 8ms}
    - {between: [r7, r4], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r7], guessed: true}
      - {name: spare, at: [r1], url: true}
viewers:
  - {at: [r1], join: 2.684s}
faults:
  - {do: lag, sources: {name: spare}, at: 9.831s, by: 1.074s}
  - {do: drop, sources: {name: main}, at: 10.38s, for: 29.744s}
  - {do: slow, links: [[r1, r2]], at: 11.734s, rate: 46.08kbit}
