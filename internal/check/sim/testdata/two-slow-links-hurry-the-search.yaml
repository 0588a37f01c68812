# Two rounds of detours have failed, so the rest do not wait for each other.
mesh:
  links:
    - {between: [r1, r0], cost: 5, rtt: 2ms}
    - {between: [r2, r1], rtt: 12ms}
    - {between: [r3, r1], free: true, rtt: 4ms}
    - {between: [r4, r0], rtt: 4ms}
    - {between: [r5, r4], rtt: 8ms}
    - {between: [r6, r5], rtt: 14ms}
    - {between: [r5, r2], cost: 2, rtt: 8ms}
    - {between: [r0, r6], cost: 2, rtt: 12ms}
    - {between: [r3, r0], rtt: 12ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r4], guessed: true}
      - {name: spare, at: [r4], guessed: true}
viewers:
  - {at: [r2], join: 1.227s}
faults:
  - {do: slow, links: [[r4, r0]], at: 13.128s, rate: 46.08kbit}
  - {do: slow, links: [[r2, r5]], at: 14.41s, rate: 25.6kbit}
