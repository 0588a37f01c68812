# Viewers are back on a main that was called live though late. It jumps ahead, and only the spare has the group that it drops.
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms}
    - {between: [r2, r1], rtt: 10ms}
    - {between: [r4, r0], rtt: 14ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r0]}
      - {name: spare, at: [r2], skew: 395ms}
viewers:
  - {at: [r4], join: 19.8s}
faults:
  - {do: lag, sources: {name: main}, at: 21.697s, for: 375ms, by: 5.301s}
  - {do: lag, sources: {name: main}, at: 23.83s, for: 25.634s, then: jump, by: 673ms}
