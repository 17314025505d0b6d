//go:build monitoring

package main

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// refreshInterval is that of the console.
const refreshInterval = 2 * time.Second

// page is a tab of headless Chromium.
type page struct {
	t   *testing.T
	ctx context.Context
}

// openConsole logs in as the output of "cluster start" describes.
func (c monitoredCluster) openConsole(t *testing.T) page {
	match := regexp.MustCompile(`Console: (\S+) \(user (\w+), password in (.+)\)`).FindStringSubmatch(c.startOutput)
	require.NotNil(t, match, c.startOutput)
	password, err := os.ReadFile(match[3])
	require.NoError(t, err)
	secrets, err := c.LoadCredentials()
	require.NoError(t, err)
	for _, path := range []string{"/", "/overview.json", "/static/console.js"} {
		require.Equal(t, http.StatusUnauthorized, getHTTPStatus(t, match[1]+path))
		require.Equal(t, http.StatusUnauthorized, getHTTPStatus(t, replaceUser(t, match[1]+path, url.UserPassword("metrics", secrets.HTTPMetricsPassword))))
	}
	consoleURL := replaceUser(t, match[1], url.UserPassword(match[2], strings.TrimSpace(string(password))))
	require.Equal(t, http.StatusBadRequest, getHTTPStatus(t, consoleURL+"/overview.json?table_id=-1"))

	executable, err := exec.LookPath("chromium")
	require.NoError(t, err, "run .ci/install-monitoring")
	// The browser can resolve no host name.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(executable), chromedp.DisableGPU, chromedp.WindowSize(1400, 1200),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	ctx, stopBrowser := chromedp.NewExecAllocator(t.Context(), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	opened := page{t, ctx}
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(consoleURL)))
	opened.waitForText("#totals", fmt.Sprintf("%[1]d / %[1]d", len(c.Nodes)))
	return opened
}

// waitForValue waits until the text of a JavaScript expression's value contains expected.
func (p page) waitForValue(expression, expected string) {
	p.t.Helper()
	require.EventuallyWithT(p.t, func(t *assert.CollectT) {
		value, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("String("+expression+")"))
		require.NoError(t, err)
		require.Contains(t, value, expected)
	}, processTimeout, processPollInterval, expression)
}

func (p page) waitForText(selector, expected string) {
	p.t.Helper()
	p.waitForValue(fmt.Sprintf("document.querySelector(%q)?.innerText", selector), expected)
}

func (p page) click(selector string) { p.clickFor(selector, 0) }

// clickFor holds the button for duration. It uses a position, because a refresh may replace the element.
func (p page) clickFor(selector string, duration time.Duration) {
	center, err := chromedp.Run(p.ctx, chromedp.Evaluate[[]float64](
		fmt.Sprintf("(box => [box.x + box.width / 2, box.y + box.height / 2])(document.querySelector(%q).getBoundingClientRect())", selector)))
	require.NoError(p.t, err)
	options := []chromedp.MouseOption{chromedp.ButtonLeft, chromedp.ClickCount(1)}
	require.NoError(p.t, chromedp.Do(p.ctx, chromedp.MouseEvent("mousePressed", center[0], center[1], options...)))
	time.Sleep(duration)
	require.NoError(p.t, chromedp.Do(p.ctx, chromedp.MouseEvent("mouseReleased", center[0], center[1], options...)))
}

func (p page) requireNoInjection() {
	p.t.Helper()
	p.waitForValue(`document.title + ": " + document.querySelectorAll("main :is(img, script, b)").length + " injected"`, "Tessel: 0 injected")
}

func (c monitoredCluster) testStatementsAndHeat(t *testing.T, page page) {
	lookUp := `SELECT "` + markupColumn + `" FROM ` + quotedTable + ` WHERE name = `
	c.runSQL(t, `CALL tessel.split_at('`+quotedTable+`', '`+markupKey+`')`)
	// Markers expire, so they are checked first. The split at the table's creation may still have one at 0%.
	page.waitForValue(`[...document.querySelectorAll(".heat-row .marker.split")].map(marker => marker.style.left)`, "50%")
	c.runSQL(t, "CREATE USER ann PASSWORD 'secret'")
	require.Error(t, runSQL(t.Context(), c.GetSQLURLs()[1], "SELEKT 'secret'"))
	page.waitForText("#statements", "could not be parsed")
	page.waitForText("#statements tbody tr", "1 × 42601")
	stop := c.repeatSQL(t, strings.Repeat(lookUp+"'secret';", 200))
	page.waitForText("#statements", lookUp+"?")
	page.waitForText("#statements", "CREATE USER ann PASSWORD ?")
	page.waitForValue(`!document.body.innerHTML.includes("secret")`, "true")
	page.waitForText("#changes", markupKey)
	page.waitForText(".heat-label", markupTable+"\n2 regions")
	// All look-ups go to the second region.
	page.waitForValue(`[...document.querySelector(".cells").children].slice(0, 2).map(cell => cell.style.backgroundColor.endsWith(" 0%)"))`, "true,false")
	page.click(".cell:nth-child(2)")
	page.waitForText("#cell-details", markupKey)
	page.requireNoInjection()
	stop()
}

func (c monitoredCluster) testZoom(t *testing.T, page page) {
	c.runSQL(t, "CALL tessel.presplit('wide', 255, '0', '255000')")
	require.NoError(t, chromedp.Do(page.ctx, chromedp.SendKeys("#table-filter", "WID"), chromedp.SendKeys("#node-filter", "store")))
	page.waitForText("#node-count", "3 nodes")
	page.waitForText(".heat-label", "wide\n256 regions")
	page.waitForValue(`document.querySelectorAll(".cell").length`, "128")
	page.clickFor(".cell:nth-child(6)", 2*refreshInterval)
	page.waitForText(".heat-label", "wide\n2 regions")
	page.click(".cell:nth-child(2)")
	page.waitForText("#cell-details", "wide, from (10000) to (11000)")
	// The zoom keeps its keys after splits before and within them.
	c.runSQL(t, "CALL tessel.split_at('wide', '500'); CALL tessel.split_at('wide', '10500')")
	page.waitForText(".heat-label", "wide\n3 regions")
	// So does the focus, and one Tab leaves the row.
	page.waitForText("#cell-details", "wide, from (10000) to (10500)")
	require.NoError(t, chromedp.Do(page.ctx, chromedp.KeyEvent(kb.ArrowRight)))
	page.waitForText("#cell-details", "wide, from (10500) to (11000)")
	require.NoError(t, chromedp.Do(page.ctx, chromedp.KeyEvent(kb.ArrowLeft+kb.Tab)))
	page.waitForValue(`!document.activeElement.classList.contains("cell")`, "true")
	page.click("#zoom-out")
	page.waitForText(".heat-label", "wide\n258 regions")
	require.NoError(t, chromedp.Do(page.ctx, chromedp.Reload()))
	page.waitForText("#table-count", "2 tables")
}

func (c monitoredCluster) testLocks(t *testing.T, page page) {
	stop := c.repeatSQL(t, `SET tessel.commit_pause = '3s'; UPDATE `+quotedTable+` SET "`+markupColumn+`" = 1`)
	page.waitForText("#locks", markupKey)
	page.waitForText("#locks", markupTable)
	page.waitForText("#locks", "tessel on gateway-2, pid ")
	page.requireNoInjection()
	stop()
	page.waitForText("#locks", "No locks.")

	// The rows are in regions of all stores.
	c.runSQL(t, "INSERT INTO wide SELECT generate_series(1000, 250000, 1000)")
	holder, err := pgx.Connect(t.Context(), c.GetSQLURLs()[1])
	require.NoError(t, err)
	_, err = holder.Exec(t.Context(), "BEGIN; SELECT FROM wide FOR UPDATE")
	require.NoError(t, err)
	page.waitForText("#locks tbody tr", fmt.Sprintf("250\ttessel on gateway-2, pid %d\t0", holder.PgConn().PID()))
	page.waitForValue(`document.querySelectorAll("#locks tbody tr").length === 1`, "true")

	page.waitForValue(`getSelection().selectAllChildren(document.querySelector("#locks tbody tr")) ?? "selected"`, "selected")
	require.NoError(t, holder.Close(t.Context()))
	page.waitForText("#totals", "Oldest lock\nnone")
	page.waitForValue(`getSelection()`, "on gateway-2, pid ")
	page.waitForValue(`document.getElementById("locks").className`, "frozen")
	page.waitForValue(`getSelection().removeAllRanges() ?? "cleared"`, "cleared")
	page.waitForText("#locks", "No locks.")
}
