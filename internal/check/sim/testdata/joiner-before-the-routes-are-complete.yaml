# A relay that has just restarted knows two sources of three, and not the earliest.
mesh:
  links:
    - {between: [r2, r0], cost: 2, rtt: 14ms}
    - {between: [r4, r0], rtt: 14ms}
    - {between: [r3, r2], cost: 100, rtt: 16ms}
    - {between: [r3, r4], rtt: 4ms}
channels:
  - path: news/one
    tracks: [video, audio]
    group: 1s
    frames: 10
    sources:
      - {name: main, at: [r3], cost: 1, skew: 371ms, guessed: true}
      - {name: spare, at: [r2], skew: 437ms, guessed: true}
      - {name: third, at: [r0], cost: 1, guessed: true, batch: 2}
viewers:
  - {at: [r4], join: 2.361s}
  - {at: [r0], join: 1.437s}
faults:
  - {do: power-off, relays: [r4], at: 13.444s, for: 1.311s}
  - {do: drop, sources: {name: third}, at: 13.444s, for: 1.165s}
  - {do: drop, sources: {name: third}, at: 16.818s, for: 1.814s}
  - {do: drop, sources: {name: third}, at: 23.309s, for: 2.453s}
  - {do: drop, sources: {name: third}, at: 26.859s, for: 2.747s}
  - {do: drop, sources: {name: third}, at: 33.541s, for: 3.197s}
  - {do: drop, sources: {name: third}, at: 37.765s, for: 2.27s}
  - {do: drop, sources: {name: third}, at: 42.608s, for: 4.676s}
  - {do: drop, sources: {name: third}, at: 48.564s, for: 3.131s}
