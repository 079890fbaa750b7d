# F1101: translated page shows old money

**Found by** an independent, model-run test of outside services, formats and devices.

**How it showed.** The console is in English, so a member has the browser translate it. A browser does that by putting new
elements in the place of the page's text, which the case imitates. The page then updates text that is no
longer shown. After a final payment of 55 it still shows the old balance with no banner, and lists the earlier
dividend twice. With --control the page is not translated.

**Cause,** from reading the code. The page updates text nodes that the translator has replaced.

**Fix.** The page tells browsers not to translate it. The cost is that a member cannot have it translated.

**Test.** [`console/translated_page_shows_old_money`](../../tests/regression/cases/console/translated_page_shows_old_money.py).
