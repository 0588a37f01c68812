# The standby is back for a single group. That is enough to show that the other
# source, which its ingress now calls live, is still 2.3 s behind.
mesh:
  links:
    - {between: [edge, b], rtt: 8ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [edge], cost: 1, guessed: true}
      - {name: spare, at: [b], cost: 1, guessed: true, batch: 5}
viewers:
  - {at: [edge], join: 2.659s}
faults:
  - {do: lag, sources: {name: main}, at: 11.736s, by: 2.341s}
  - {do: drop, sources: {name: spare}, at: 15.065s, for: 3.094s}
  - {do: drop, sources: {name: spare}, at: 22.275s, for: 1.14s}
  - {do: drop, sources: {name: spare}, at: 28.34s, for: 1.394s}
  - {do: drop, sources: {name: spare}, at: 32.824s, for: 1.267s}
  - {do: drop, sources: {name: spare}, at: 38.445s, for: 1.082s}
  - {do: drop, sources: {name: spare}, at: 41.223s, for: 4.602s}
  - {do: drop, sources: {name: spare}, at: 15.065s, for: 15.117s}
