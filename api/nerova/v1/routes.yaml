# REST routes of the Ledger service. Fields that are not in the path are query parameters.
type: google.api.Service
config_version: 3
http:
  rules:
    - { selector: nerova.v1.Ledger.Submit, post: /v1/submit, body: "*" }
    - { selector: nerova.v1.Ledger.Import, post: /v1/import, body: file }
    - { selector: nerova.v1.Ledger.GetRequest, get: "/v1/requests/{request_id=**}" }
    - { selector: nerova.v1.Ledger.GetRecord, get: "/v1/records/{key=**}" }
    - { selector: nerova.v1.Ledger.ListRecords, get: /v1/records }
    - { selector: nerova.v1.Ledger.ListRecordVersions, get: "/v1/record-versions/{key=**}" }
    - { selector: nerova.v1.Ledger.ListRecordChanges, get: /v1/record-changes }
    - { selector: nerova.v1.Ledger.GetContainer, get: "/v1/containers/{container}" }
    - { selector: nerova.v1.Ledger.GetHolder, get: "/v1/containers/{container}/holder" }
    - { selector: nerova.v1.Ledger.GetHistory, get: "/v1/containers/{container}/history" }
    - { selector: nerova.v1.Ledger.ListContainers, get: /v1/containers }
    - { selector: nerova.v1.Ledger.ListCorrections, get: /v1/corrections }
    - { selector: nerova.v1.Ledger.ListAgreements, get: /v1/agreements }
    - { selector: nerova.v1.Ledger.GetConfiguration, get: /v1/configuration }
    - { selector: nerova.v1.Ledger.ListEvidence, get: /v1/evidence }
    - { selector: nerova.v1.Ledger.GetState, get: "/v1/state/{contract}" }
    - { selector: nerova.v1.Ledger.GetEntry, get: "/v1/entries/{position}" }
    - { selector: nerova.v1.Ledger.ListEntries, get: /v1/entries }
    - { selector: nerova.v1.Ledger.Watch, get: /v1/watch }
    - { selector: nerova.v1.Ledger.GetReceipt, get: /v1/receipt }
    - { selector: nerova.v1.Ledger.GetStatus, get: /v1/status }
