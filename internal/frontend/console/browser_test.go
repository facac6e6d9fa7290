package console_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/frontend/console"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const (
	phoneWidth   = 360
	phoneHeight  = 740
	maxTabCount  = 60
	pollInterval = 20 * time.Millisecond
)

// browser is one tab of a headless browser with a phone's screen size.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func findBrowser(t *testing.T) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	require.NotEqual(t, "true", os.Getenv("CI"), "CI must install chromium")
	t.Skip("the console's test needs chromium on PATH")
	return ""
}

// openConsole opens the console of node at fragment, in a browser that resolves no host name. A script error fails
// the test.
func openConsole(t *testing.T, node *cluster.Node, fragment string) browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(findBrowser(t)), chromedp.IgnoreCertErrors, chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
		chromedp.WSURLReadTimeout(clustertest.Timeout))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	ctx, cancelTimeout := context.WithTimeout(context.Background(), clustertest.Timeout)
	t.Cleanup(cancelTimeout)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancelAllocator)
	ctx, cancelBrowser := chromedp.NewContext(ctx, chromedp.WithListener(newErrorListener(t)))
	t.Cleanup(cancelBrowser)
	tab := browser{t, ctx}
	tab.runActions(chromedp.EmulateViewport(phoneWidth, phoneHeight), chromedp.Navigate(node.HTTPURL+"/"+fragment))
	tab.waitUntil(`(path) => location.pathname === path && document.activeElement.id === "token"`, console.Path)
	return tab
}

func newErrorListener(t *testing.T) func(event any) {
	var mutex sync.Mutex
	var descriptions []string
	t.Cleanup(func() {
		mutex.Lock()
		defer mutex.Unlock()
		require.Empty(t, descriptions, "script errors")
	})
	return func(event any) {
		mutex.Lock()
		defer mutex.Unlock()
		switch event := event.(type) {
		case *runtime.EventExceptionThrown:
			descriptions = append(descriptions, event.ExceptionDetails.Exception.Description)
		case *runtime.EventConsoleAPICalled:
			descriptions = append(descriptions, event.Args[0].Description)
		}
	}
}

// signIn opens the console of the first node of company, and signs in.
func signIn(t *testing.T, company *cluster.Company, fragment string) browser {
	tab := openConsole(t, company.Nodes[0], fragment)
	tab.pressKeys(company.Profile.Token + kb.Enter)
	tab.waitForText("#identity", company.Nodes[0].Name)
	return tab
}

func (b browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, actions...))
}

func (b browser) evaluateText(expression string) string {
	b.t.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	require.NoError(b.t, err)
	return text
}

func (b browser) pressKeys(keys string) {
	b.t.Helper()
	b.runActions(chromedp.KeyEvent(keys))
}

// focusByTab presses Tab until an element that matches selector has the focus.
func (b browser) focusByTab(selector string) {
	b.t.Helper()
	for range maxTabCount {
		if b.evaluateText("document.activeElement.matches(`"+selector+"`)") == "true" {
			return
		}
		b.pressKeys(kb.Tab)
	}
	b.t.Fatalf("%d presses of Tab did not reach %s", maxTabCount, selector)
}

// activateByKeyboard waits for the link or button at selector, and presses Enter on it.
func (b browser) activateByKeyboard(selector string) {
	b.t.Helper()
	b.waitForText(selector, "")
	b.focusByTab(selector)
	b.pressKeys(kb.Enter)
}

func (b browser) submitSearch(text string) {
	b.t.Helper()
	b.focusByTab("#search-text")
	b.pressKeys(text + kb.Enter)
}

// waitUntil waits until the JavaScript function predicate returns true for arguments.
func (b browser) waitUntil(predicate string, arguments ...any) {
	b.t.Helper()
	encoded, err := json.Marshal(arguments)
	require.NoError(b.t, err)
	expression := fmt.Sprintf("(%s)(...%s)", predicate, encoded)
	_, err = chromedp.Run(b.ctx, chromedp.Poll[bool](expression,
		chromedp.WithPollingInterval(pollInterval), chromedp.WithPollingTimeout(clustertest.Timeout/2)))
	if err != nil {
		b.t.Fatalf("%s: %v; the page shows:\n%s", expression, err, b.evaluateText("document.body.innerText"))
	}
}

const containsTextFunction = `(selector, text, expected) => expected === [...document.querySelectorAll(selector)]
	.some((element) => element.checkVisibility() && element.textContent.includes(text))`

// waitForText waits until a displayed element at selector contains text. The page must then fit the screen's width.
func (b browser) waitForText(selector, text string) {
	b.t.Helper()
	b.waitUntil(containsTextFunction, selector, text, true)
	b.waitUntil(`(width) => document.documentElement.scrollWidth <= width`, phoneWidth)
}

func (b browser) waitForNoText(selector, text string) {
	b.t.Helper()
	b.waitUntil(containsTextFunction, selector, text, false)
}

// markDocument marks the present document for waitForReload.
func (b browser) markDocument() { b.evaluateText("window.isMarked = true") }

// waitForReload waits until a new document has replaced the marked one. A script fails while that happens.
func (b browser) waitForReload() {
	b.t.Helper()
	require.Eventually(b.t, func() bool {
		const expression = `!window.isMarked && document.readyState === "complete"`
		isReloaded, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool](expression))
		return isReloaded
	}, clustertest.Timeout/2, pollInterval)
}

// downloadFile activates the button at selector, and returns the contents of the file that it saves as fileName.
func (b browser) downloadFile(selector, fileName string) []byte {
	b.t.Helper()
	directory := b.t.TempDir()
	_, err := chromedp.CallBrowser(b.ctx, cdpbrowser.SetDownloadBehavior,
		cdpbrowser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: directory})
	require.NoError(b.t, err)
	b.activateByKeyboard(selector)
	var data []byte
	require.Eventually(b.t, func() bool {
		data, err = os.ReadFile(filepath.Join(directory, fileName))
		return err == nil && len(data) > 0
	}, clustertest.Timeout/2, pollInterval, "no download named %s", fileName)
	return data
}
