# A source's new revision column skipped the facts of 0.4.0

Found by an independent model that tested the importer's second fixes. After the upgrade, an import added `--revision-column` to its source, and an outdated seal stayed.

**Cause.** A settled move of 0.4.0 was planned again only for `import source set`, a decision or one of its rows.

**Fix.** A fact also counts as restated once its source gives it another key or revision column. A load that only messages state is planned again
if the member for its operator's code differs from the receiver that was last applied, which the upgrade alone cannot cause.

**Tests.** `TestAddedRevisionColumnOrdersTheFactsOfRelease040`, `TestAddedPartyAppliesToALoadOfRelease040`.
