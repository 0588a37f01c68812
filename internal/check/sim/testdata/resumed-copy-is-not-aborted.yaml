# A transit relay resumes a group from a fuller copy of its own. The edge must not see that as the loss of the group.
mesh:
  links:
    - {between: [r1, r0], cost: 100}
    - {between: [r2, r0], rtt: 8ms, jitter: 10ms}
    - {between: [r3, r0]}
    - {between: [r4, r1], rtt: 4ms}
    - {between: [r7, r3], rtt: 10ms}
    - {between: [r6, r1], rtt: 4ms, jitter: 10ms}
    - {between: [r4, r3], rtt: 2ms}
    - {between: [r2, r6], rtt: 8ms}
    - {between: [r7, r5], rtt: 4ms}
    - {between: [r5, r0], rtt: 8ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [r3]}
      - {name: spare, at: [r1], jitter: 10ms}
viewers:
  - {at: [r7], join: 1.554s}
  - {at: [r2], join: 8.693s}
faults:
  - {do: drop, sources: {name: spare}, at: 4.061s, for: 3.198s}
  - {do: drop, sources: {name: spare}, at: 11.303s, for: 1.432s}
  - {do: drop, sources: {name: spare}, at: 23.609s, for: 3.18s}
  - {do: drop, sources: {name: spare}, at: 30.524s, for: 4.738s}
  - {do: drop, sources: {name: main}, at: 16.726s, for: 4.796s}
  - {do: drop, sources: {name: main}, at: 25.942s, for: 3.518s}
  - {do: drop, sources: {name: main}, at: 31.644s, for: 4.938s}
