# Detours to one source have taken every place, and one must go for a detour to the other.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r2, r0], rtt: 6ms}
    - {between: [r3, r2], cost: 5, rtt: 8ms}
    - {between: [r4, r1], rtt: 2ms}
    - {between: [r5, r2], rtt: 10ms}
    - {between: [r6, r0], rtt: 6ms}
    - {between: [r7, r5]}
    - {between: [r3, r4], rtt: 6ms}
    - {between: [r3, r7], rtt: 10ms}
    - {between: [r3, r0], cost: 5, rtt: 2ms}
    - {between: [r2, r6], rtt: 4ms}
    - {between: [r1, r3]}
    - {between: [r3, r5]}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r7]}
      - {name: spare, at: [r5], skew: 116ms}
viewers:
  - {at: [r2], join: 6.223s}
faults:
  - {do: slow, links: [[r1, r3]], at: 12.486s, for: 23.498s, rate: 10.24kbit}
  - {do: drop, sources: {name: main}, at: 24.169s, for: 5.291s}
  - {do: slow, sources: {name: spare}, at: 25.437s, for: 17.621s}
