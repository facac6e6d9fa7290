package console_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const isInViewFunction = `(selector) => {
	const element = document.querySelector(selector), box = element?.getBoundingClientRect();
	return element?.checkVisibility() && box.top >= -1 && box.top + Math.min(box.height, 100) <= innerHeight + 1;
}`

// failRequests makes the page's requests fail whose URL contains text.
func (b browser) failRequests(text string) {
	b.t.Helper()
	b.evaluateText(`(window.fetch = ((send) => (url, options) =>
		url.includes("` + text + `") ? Promise.reject(new Error()) : send(url, options))(window.fetch)) && 0`)
}

func TestFailedRefreshOfALongListIsReportedInView(t *testing.T) {
	members := startConsortium(t)
	clustertest.Commit(t, members.carrier, createRegistrations(45, "Maas")...)
	tab := signIn(t, members.cluster.Companies[0], "#/containers")
	for _, index := range []int{10, 20} {
		tab.activateByKeyboard("#inventory button")
		tab.waitForText("#inventory a:focus", clustertest.FormatContainerNumber(index))
	}
	tab.failRequests("/containers")
	tab.waitForText("#inventory [role=alert]", "cannot be reached")
	require.Equal(t, "true", tab.evaluateText("scrollY > innerHeight"))
	tab.waitUntil(isInViewFunction, "#inventory [role=alert]")
}

func TestLongHistoryKeepsItsPositionAndFocus(t *testing.T) {
	members := startConsortium(t)
	commitCustody(t, members.carrier, client.Register, &client.Custody{})
	var positions []string
	for index := range 55 {
		sender, receiver := members.carrier, "port1"
		if index%2 == 1 {
			sender, receiver = members.port, "carrier1"
		}
		positions = append(positions, commitCustody(t, sender, client.Handoff, &client.Custody{To: receiver}))
	}
	tab := signIn(t, members.cluster.Companies[0], "#/containers/"+containerNumber)
	tab.activateByKeyboard("#older")
	focusedLink := selectItem(positions[len(positions)-51]) + " a:focus"
	tab.waitUntil(isInViewFunction, focusedLink)

	tab.activateByKeyboard(focusedLink)
	tab.waitForText("#entry-summary", "handoff")
	tab.evaluateText("history.back()")
	tab.waitUntil(isInViewFunction, focusedLink)

	tab.failRequests("/containers")
	tab.waitUntil(isInViewFunction, "#container-problem")
	tab.evaluateText(`location.hash = "#/health"`)
	tab.waitForNoText("#container-problem", "")
}

func TestSelectedPrivateEntryIsInViewAndItsReceiptIsNamedAsDisclosed(t *testing.T) {
	members := startConsortium(t)
	booking := clustertest.Commit(t, members.carrier, client.Put("booking/1", []byte(`"Acme"`)))
	commitCustody(t, members.carrier, client.Register, &client.Custody{})
	tab := signIn(t, members.cluster.Companies[0], "#/entries")
	tab.submitSearch(booking.Position)
	tab.waitUntil(isInViewFunction, "#entry-summary")
	fileName := "receipt-" + strings.Replace(booking.Position, ":", "-", 1) + "-disclosed.json"
	members.requireValidReceipt(t, tab.downloadFile("#entry-download", fileName))
}

func TestOnlyCharactersThatHideSomethingAreEscaped(t *testing.T) {
	members := startConsortium(t)
	commitCustody(t, members.carrier, client.Register, &client.Custody{Remark: "dent\r\nrust\u3164"})
	tab := signIn(t, members.cluster.Companies[0], "#/containers/"+containerNumber)
	tab.waitForText("#timeline blockquote", "dent\nrust\\u3164")

	tab.evaluateText(`import("./hidden-characters.js").then((module) => Object.assign(window, module))`)
	tab.waitUntil(`(name) => name in window`, "escapeHiddenCharacters")
	const scotland = "🏴\U000e0067\U000e0062\U000e0073\U000e0063\U000e0074\U000e007f"
	expectedTexts := map[string]string{
		"a\rb\tc":             "a\nb\tc",
		"AB\u034fC\u115f":     `AB\u034fC\u115f`,
		"AB\u200dC\u200cD":    `AB\u200dC\u200cD`,
		"A\ufe0f\u2800":       `A\ufe0f\u2800`,
		"می\u200c\u200cروم":   "می\u200c\\u200cروم",
		"🚢\U000e0067\u200d":   `🚢\U000e0067\u200d`,
		"می\u202eروم\u2028ok": `می\u202eروم\u2028ok`,
	}
	for _, text := range []string{"می\u200cروم", "क्\u200dष", "👩🏽\u200d🔧", "⚠\ufe0f", "1\ufe0f\u20e3", scotland} {
		expectedTexts[text] = text
	}
	for text, expected := range expectedTexts {
		literal, err := json.Marshal(text)
		require.NoError(t, err)
		require.Equal(t, expected, tab.evaluateText("escapeHiddenCharacters("+string(literal)+")"), "%+q", text)
	}
}
