# The source drops once. Its paths all end in a link with room for under two copies, and must not take over from each other in turn.
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms, jitter: 2ms}
    - {between: [r2, r0], rtt: 8ms}
    - {between: [r4, r0], rtt: 8ms}
    - {between: [r5, r0], rtt: 4ms, jitter: 2ms}
    - {between: [r6, r5], rtt: 2ms}
    - {between: [r4, r2], rtt: 10ms}
    - {between: [r1, r2], rtt: 8ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r1]}
viewers:
  - {at: [r6], join: 75ms}
faults:
  - {do: drop, sources: {name: main}, at: 13.49s, for: 380ms}
  - {do: slow, links: [[r6, r5]], at: 4.265s, rate: 81.768kbit}
