# Groups are far shorter than the guess, so after half a minute their numbers look like another count.
mesh:
  links:
    - {between: [r1, r0], rtt: 14ms}
    - {between: [r4, r1], cost: 5, rtt: 6ms}
    - {between: [r5, r1], rtt: 16ms}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [r5], skew: 439ms, guessed: true, unstamped: true}
      - {name: spare, at: [r0], guessed: true}
viewers:
  - {at: [r4], join: 1.121s}
faults:
  - {do: kill, sources: {name: spare}, at: 1.413s, for: 29.19s}
  - {do: kill, sources: {name: main}, at: 1.413s, for: 29.596s}
