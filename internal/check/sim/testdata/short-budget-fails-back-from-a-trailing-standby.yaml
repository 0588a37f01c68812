# The standby trails, so each of its groups ends near the end of the budget. That must not call off the main source's trial, or open detours.
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms, jitter: 2ms}
    - {between: [r2, r0], rtt: 8ms}
    - {between: [r4, r1], rtt: 4ms}
    - {between: [r5, r2], rtt: 2ms}
    - {between: [r6, r5], rtt: 8ms}
    - {between: [r7, r0], rtt: 12ms}
    - {between: [r5, r3], rtt: 10ms}
    - {between: [r7, r6], rtt: 4ms}
    - {between: [r2, r3], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2]}
      - {name: spare, at: [r6], skew: 395ms}
viewers:
  - {at: [r4], join: 2.155s, budget: 2.8s, expect: main spare main}
faults:
  - {do: drop, sources: {name: main}, at: 17.35s, for: 4.067s}
