// A player's clock is set by the earliest group that it gets. So each is handed over at one age, whatever the relay,
// its load or the source, and a group may then be late by the player's margin. client/handover.go explains the figures.
const [latestAge, leftOfBudget] = [2900, 1100];

/** The age in milliseconds at which groups of some length are handed over by default. */
export function usualAge(period: number, budget: number): number {
  return Math.min(latestAge, budget - leftOfBudget, period + Math.max(period, 1000) - 100);
}
