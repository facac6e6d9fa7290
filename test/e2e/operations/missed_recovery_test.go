package operations

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

var fiveVoterSpec = cluster.Spec{CompanyCount: 5, NodeCount: 1}

// requireAbandonmentIsReported starts company, which holds the abandoned registration of lostContainer.
func (o *outage) requireAbandonmentIsReported(company *cluster.Company, lostContainer string) {
	require.NoError(o.t, o.StartAndWait(newTestContext(o.t), company.Nodes...))
	o.waitForStatusText(company, "an offline recovery has abandoned")
	o.runAs(company, "record", "put", "booking", "1") // It commits after the record of the abandonment.
	response := o.getHTTP(company, "/v1/containers/"+lostContainer+"?linearizable=true")
	require.Equal(o.t, http.StatusGatewayTimeout, response.StatusCode, response.Body)
}

func TestCompanyLearnsOfTheRecoveryThatAbandonedItsRole(t *testing.T) {
	t.Parallel()
	for change, spec := range map[string]cluster.Spec{"promote": participantSpec, "demote": fiveVoterSpec} {
		t.Run(change, func(t *testing.T) {
			o := startSpecWithBackups(t, spec)
			company, voterCount := o.Companies[4], spec.CompanyCount-1
			enactChange(t, o.Cluster, o.Companies[:voterCount], change, company.Name)
			lostContainer, _ := o.registerContainer(company)
			o.recoverFromBackups(voterCount)
			o.requireAbandonmentIsReported(company, lostContainer)
		})
	}
}

// abandonAuthority returns the stopped participant, whose new CA and registration a recovery has abandoned.
func abandonAuthority(t *testing.T) (o *outage, company *cluster.Company, lostContainer string) {
	o = startSpecWithBackups(t, participantSpec)
	company = o.Companies[4]
	lostContainer, _ = o.registerContainer(company)
	rotateAuthority(t, o.Cluster, company)
	o.enactRowChange("update-company", getMemberFile(company))
	o.recoverFromBackups(3)
	return o, company, lostContainer
}

func TestContactsFileRevealsTheRecoveryThatAbandonedAnAuthority(t *testing.T) {
	o, company, lostContainer := abandonAuthority(t)
	o.runAs(o.Companies[0], "governance", "show", "--output", company.Files.GetPath("common", "contacts.json"))
	o.requireAbandonmentIsReported(company, lostContainer)
}

func TestCompanyWithoutContactsLearnsOfTheRecoveryThatAbandonedItsAuthority(t *testing.T) {
	o, company, lostContainer := abandonAuthority(t)
	o.requireAbandonmentIsReported(company, lostContainer)
	waitForLogText(t, "certificate signed by unknown authority", o.Companies[0].Nodes...)
}

func TestVoterThatWasRemovedAfterARecoveryLearnsOfIt(t *testing.T) {
	o := startSpecWithBackups(t, fiveVoterSpec)
	voters, company := slices.Clone(o.Companies[:4]), o.Companies[4]
	enactChange(t, o.Cluster, voters, "set", company.Name, "--quota", "5000")
	lostContainer, _ := o.registerContainer(company)
	o.recoverFromBackups(4)
	enactChange(t, o.Cluster, voters, "remove-company", company.Name)
	o.requireAbandonmentIsReported(company, lostContainer)
}

// The abandoned epoch has the number of the recovered one, and lists CAs that the voters have replaced.
func TestContactsFileOfARecoveryOverridesAnAbandonedEpoch(t *testing.T) {
	o := startSpecWithBackups(t, participantSpec)
	voters, company := slices.Clone(o.Companies[:3]), o.Companies[4]
	enactChange(t, o.Cluster, voters, "set", voters[0].Name, "--quota", "5000")
	lostContainer, _ := o.registerContainer(company)
	require.NoError(t, o.Kill(newTestContext(t), o.ListNodes()...))
	for _, voter := range voters {
		o.replaceAuthority(voter)
	}
	o.recoverFromBackups(3)
	o.runAs(voters[0], "governance", "show", "--output", company.Files.GetPath("common", "contacts.json"))
	o.requireAbandonmentIsReported(company, lostContainer)
}

func TestRemovedVoterRestoresABackupFromBeforeItsPromotion(t *testing.T) {
	o := startSpecWithBackups(t, participantSpec)
	ctx, company := newTestContext(t), o.Companies[4]
	enactChange(t, o.Cluster, o.Companies[:3], "promote", company.Name)
	container, _ := o.registerContainer(company)
	enactChange(t, o.Cluster, o.Companies[:4], "remove-company", company.Name)
	laterContainer, _ := o.registerContainer(o.Companies[0])
	require.NoError(t, o.Kill(ctx, company.Nodes...))
	o.restoreBackup(company)
	require.NoError(t, o.StartAndWait(ctx, company.Nodes...))
	o.waitForStatusText(company, "not a member in epoch 2")
	require.Equal(t, http.StatusOK, o.getHTTP(company, "/v1/containers/"+container).StatusCode)
	require.Equal(t, http.StatusNotFound, o.getHTTP(company, "/v1/containers/"+laterContainer).StatusCode)
}

func TestFormerVoterCatchesUpWithTheAuthorityOfItsParticipantRow(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, fiveVoterSpec), t, t.TempDir()}
	ctx, company := newTestContext(t), o.Companies[4]
	require.NoError(t, o.Stop(ctx, company.Nodes...))
	enactChange(t, o.Cluster, o.Companies[:4], "demote", company.Name)
	o.replaceAuthority(company)
	position := o.enactRowChange("update-company", getMemberFile(company))
	require.NoError(t, o.StartAndWait(ctx, company.Nodes...))
	waitForPosition(t, company, position)
	o.registerContainer(company)
}
